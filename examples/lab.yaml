# The real detector: 600 slots of 1.7 GB/s. docs/scale.md derives this hardware, which is an extrapolation.
# Each front-end is cabled to the servers with its `fabric` label: one in each rack.
name: nerrin
ring_depth_s: 10
replica_count: 2
dump: {pretrigger_s: 5, duration_s: 100}

sites:
  - name: underground
    racks:
      - name: r1
        servers:
          - <<: &data-server
              roles: [storage]
              slot_capacity: 8
              readout_process_count: 8
              cpus: 32
              disks:
                - {path: /mnt/nvme0/runctl}
                - {path: /mnt/nvme1/runctl}
                - {path: /mnt/nvme2/runctl}
                - {path: /mnt/nvme3/runctl}
                - {path: /mnt/nvme4/runctl}
                - {path: /mnt/nvme5/runctl}
                - {path: /mnt/nvme6/runctl}
                - {path: /mnt/nvme7/runctl}
                - {path: /mnt/nvme8/runctl}
                - {path: /mnt/nvme9/runctl}
                - {path: /mnt/nvme10/runctl}
                - {path: /mnt/nvme11/runctl}
            name: r1-s1
            host: 10.1.1.1
            data_host: 10.101.1.1
            labels: {fabric: f1}
          - {<<: *data-server, name: r1-s2, host: 10.1.1.2, data_host: 10.101.1.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r1-s3, host: 10.1.1.3, data_host: 10.101.1.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r1-s4, host: 10.1.1.4, data_host: 10.101.1.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r1-s5, host: 10.1.1.5, data_host: 10.101.1.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r1-s6, host: 10.1.1.6, data_host: 10.101.1.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r1-s7, host: 10.1.1.7, data_host: 10.101.1.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r1-s8, host: 10.1.1.8, data_host: 10.101.1.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r1-s9, host: 10.1.1.9, data_host: 10.101.1.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r1-s10, host: 10.1.1.10, data_host: 10.101.1.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r1-s11, host: 10.1.1.11, data_host: 10.101.1.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r1-s12, host: 10.1.1.12, data_host: 10.101.1.12, labels: {fabric: f12}}
          - {name: r1-control, host: 10.1.1.20, data_host: 10.101.1.20, roles: [etcd, controller, api]}
      - name: r2
        servers:
          - {<<: *data-server, name: r2-s1, host: 10.1.2.1, data_host: 10.101.2.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r2-s2, host: 10.1.2.2, data_host: 10.101.2.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r2-s3, host: 10.1.2.3, data_host: 10.101.2.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r2-s4, host: 10.1.2.4, data_host: 10.101.2.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r2-s5, host: 10.1.2.5, data_host: 10.101.2.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r2-s6, host: 10.1.2.6, data_host: 10.101.2.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r2-s7, host: 10.1.2.7, data_host: 10.101.2.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r2-s8, host: 10.1.2.8, data_host: 10.101.2.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r2-s9, host: 10.1.2.9, data_host: 10.101.2.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r2-s10, host: 10.1.2.10, data_host: 10.101.2.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r2-s11, host: 10.1.2.11, data_host: 10.101.2.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r2-s12, host: 10.1.2.12, data_host: 10.101.2.12, labels: {fabric: f12}}
          - {name: r2-control, host: 10.1.2.20, data_host: 10.101.2.20, roles: [etcd, controller, api]}
      - name: r3
        servers:
          - {<<: *data-server, name: r3-s1, host: 10.1.3.1, data_host: 10.101.3.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r3-s2, host: 10.1.3.2, data_host: 10.101.3.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r3-s3, host: 10.1.3.3, data_host: 10.101.3.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r3-s4, host: 10.1.3.4, data_host: 10.101.3.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r3-s5, host: 10.1.3.5, data_host: 10.101.3.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r3-s6, host: 10.1.3.6, data_host: 10.101.3.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r3-s7, host: 10.1.3.7, data_host: 10.101.3.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r3-s8, host: 10.1.3.8, data_host: 10.101.3.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r3-s9, host: 10.1.3.9, data_host: 10.101.3.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r3-s10, host: 10.1.3.10, data_host: 10.101.3.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r3-s11, host: 10.1.3.11, data_host: 10.101.3.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r3-s12, host: 10.1.3.12, data_host: 10.101.3.12, labels: {fabric: f12}}
          - {name: r3-control, host: 10.1.3.20, data_host: 10.101.3.20, roles: [etcd, controller, api]}
      - name: r4
        servers:
          - {<<: *data-server, name: r4-s1, host: 10.1.4.1, data_host: 10.101.4.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r4-s2, host: 10.1.4.2, data_host: 10.101.4.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r4-s3, host: 10.1.4.3, data_host: 10.101.4.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r4-s4, host: 10.1.4.4, data_host: 10.101.4.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r4-s5, host: 10.1.4.5, data_host: 10.101.4.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r4-s6, host: 10.1.4.6, data_host: 10.101.4.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r4-s7, host: 10.1.4.7, data_host: 10.101.4.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r4-s8, host: 10.1.4.8, data_host: 10.101.4.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r4-s9, host: 10.1.4.9, data_host: 10.101.4.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r4-s10, host: 10.1.4.10, data_host: 10.101.4.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r4-s11, host: 10.1.4.11, data_host: 10.101.4.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r4-s12, host: 10.1.4.12, data_host: 10.101.4.12, labels: {fabric: f12}}
          - {name: r4-control, host: 10.1.4.20, data_host: 10.101.4.20, roles: [etcd]}
      - name: r5
        servers:
          - {<<: *data-server, name: r5-s1, host: 10.1.5.1, data_host: 10.101.5.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r5-s2, host: 10.1.5.2, data_host: 10.101.5.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r5-s3, host: 10.1.5.3, data_host: 10.101.5.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r5-s4, host: 10.1.5.4, data_host: 10.101.5.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r5-s5, host: 10.1.5.5, data_host: 10.101.5.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r5-s6, host: 10.1.5.6, data_host: 10.101.5.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r5-s7, host: 10.1.5.7, data_host: 10.101.5.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r5-s8, host: 10.1.5.8, data_host: 10.101.5.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r5-s9, host: 10.1.5.9, data_host: 10.101.5.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r5-s10, host: 10.1.5.10, data_host: 10.101.5.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r5-s11, host: 10.1.5.11, data_host: 10.101.5.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r5-s12, host: 10.1.5.12, data_host: 10.101.5.12, labels: {fabric: f12}}
          - {name: r5-control, host: 10.1.5.20, data_host: 10.101.5.20, roles: [etcd]}
      - name: r6
        servers:
          - {<<: *data-server, name: r6-s1, host: 10.1.6.1, data_host: 10.101.6.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r6-s2, host: 10.1.6.2, data_host: 10.101.6.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r6-s3, host: 10.1.6.3, data_host: 10.101.6.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r6-s4, host: 10.1.6.4, data_host: 10.101.6.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r6-s5, host: 10.1.6.5, data_host: 10.101.6.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r6-s6, host: 10.1.6.6, data_host: 10.101.6.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r6-s7, host: 10.1.6.7, data_host: 10.101.6.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r6-s8, host: 10.1.6.8, data_host: 10.101.6.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r6-s9, host: 10.1.6.9, data_host: 10.101.6.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r6-s10, host: 10.1.6.10, data_host: 10.101.6.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r6-s11, host: 10.1.6.11, data_host: 10.101.6.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r6-s12, host: 10.1.6.12, data_host: 10.101.6.12, labels: {fabric: f12}}
      - name: r7
        servers:
          - {<<: *data-server, name: r7-s1, host: 10.1.7.1, data_host: 10.101.7.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r7-s2, host: 10.1.7.2, data_host: 10.101.7.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r7-s3, host: 10.1.7.3, data_host: 10.101.7.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r7-s4, host: 10.1.7.4, data_host: 10.101.7.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r7-s5, host: 10.1.7.5, data_host: 10.101.7.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r7-s6, host: 10.1.7.6, data_host: 10.101.7.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r7-s7, host: 10.1.7.7, data_host: 10.101.7.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r7-s8, host: 10.1.7.8, data_host: 10.101.7.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r7-s9, host: 10.1.7.9, data_host: 10.101.7.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r7-s10, host: 10.1.7.10, data_host: 10.101.7.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r7-s11, host: 10.1.7.11, data_host: 10.101.7.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r7-s12, host: 10.1.7.12, data_host: 10.101.7.12, labels: {fabric: f12}}
      - name: r8
        servers:
          - {<<: *data-server, name: r8-s1, host: 10.1.8.1, data_host: 10.101.8.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r8-s2, host: 10.1.8.2, data_host: 10.101.8.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r8-s3, host: 10.1.8.3, data_host: 10.101.8.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r8-s4, host: 10.1.8.4, data_host: 10.101.8.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r8-s5, host: 10.1.8.5, data_host: 10.101.8.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r8-s6, host: 10.1.8.6, data_host: 10.101.8.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r8-s7, host: 10.1.8.7, data_host: 10.101.8.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r8-s8, host: 10.1.8.8, data_host: 10.101.8.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r8-s9, host: 10.1.8.9, data_host: 10.101.8.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r8-s10, host: 10.1.8.10, data_host: 10.101.8.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r8-s11, host: 10.1.8.11, data_host: 10.101.8.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r8-s12, host: 10.1.8.12, data_host: 10.101.8.12, labels: {fabric: f12}}
      - name: r9
        servers:
          - {<<: *data-server, name: r9-s1, host: 10.1.9.1, data_host: 10.101.9.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r9-s2, host: 10.1.9.2, data_host: 10.101.9.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r9-s3, host: 10.1.9.3, data_host: 10.101.9.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r9-s4, host: 10.1.9.4, data_host: 10.101.9.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r9-s5, host: 10.1.9.5, data_host: 10.101.9.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r9-s6, host: 10.1.9.6, data_host: 10.101.9.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r9-s7, host: 10.1.9.7, data_host: 10.101.9.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r9-s8, host: 10.1.9.8, data_host: 10.101.9.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r9-s9, host: 10.1.9.9, data_host: 10.101.9.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r9-s10, host: 10.1.9.10, data_host: 10.101.9.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r9-s11, host: 10.1.9.11, data_host: 10.101.9.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r9-s12, host: 10.1.9.12, data_host: 10.101.9.12, labels: {fabric: f12}}
      - name: r10
        servers:
          - {<<: *data-server, name: r10-s1, host: 10.1.10.1, data_host: 10.101.10.1, labels: {fabric: f1}}
          - {<<: *data-server, name: r10-s2, host: 10.1.10.2, data_host: 10.101.10.2, labels: {fabric: f2}}
          - {<<: *data-server, name: r10-s3, host: 10.1.10.3, data_host: 10.101.10.3, labels: {fabric: f3}}
          - {<<: *data-server, name: r10-s4, host: 10.1.10.4, data_host: 10.101.10.4, labels: {fabric: f4}}
          - {<<: *data-server, name: r10-s5, host: 10.1.10.5, data_host: 10.101.10.5, labels: {fabric: f5}}
          - {<<: *data-server, name: r10-s6, host: 10.1.10.6, data_host: 10.101.10.6, labels: {fabric: f6}}
          - {<<: *data-server, name: r10-s7, host: 10.1.10.7, data_host: 10.101.10.7, labels: {fabric: f7}}
          - {<<: *data-server, name: r10-s8, host: 10.1.10.8, data_host: 10.101.10.8, labels: {fabric: f8}}
          - {<<: *data-server, name: r10-s9, host: 10.1.10.9, data_host: 10.101.10.9, labels: {fabric: f9}}
          - {<<: *data-server, name: r10-s10, host: 10.1.10.10, data_host: 10.101.10.10, labels: {fabric: f10}}
          - {<<: *data-server, name: r10-s11, host: 10.1.10.11, data_host: 10.101.10.11, labels: {fabric: f11}}
          - {<<: *data-server, name: r10-s12, host: 10.1.10.12, data_host: 10.101.10.12, labels: {fabric: f12}}
  - name: surface
    racks:
      - name: top1
        servers:
          - {name: top1-s1, host: 10.3.1.1, data_host: 10.103.1.1, roles: [archiver, api]}
          - {name: top1-s2, host: 10.3.1.2, data_host: 10.103.1.2, roles: [archiver]}
          - {name: top1-s3, host: 10.3.1.3, data_host: 10.103.1.3, roles: [archiver]}
          - {name: top1-s4, host: 10.3.1.4, data_host: 10.103.1.4, roles: [archiver]}
          - {name: top1-s5, host: 10.3.1.5, data_host: 10.103.1.5, roles: [archiver]}
          - {name: top1-s6, host: 10.3.1.6, data_host: 10.103.1.6, roles: [archiver]}
          - {name: top1-s7, host: 10.3.1.7, data_host: 10.103.1.7, roles: [archiver]}
          - {name: top1-s8, host: 10.3.1.8, data_host: 10.103.1.8, roles: [archiver]}
          - {name: top1-s9, host: 10.3.1.9, data_host: 10.103.1.9, roles: [archiver]}
          - {name: top1-s10, host: 10.3.1.10, data_host: 10.103.1.10, roles: [archiver]}
      - name: top2
        servers:
          - {name: top2-s1, host: 10.3.2.1, data_host: 10.103.2.1, roles: [archiver]}
          - {name: top2-s2, host: 10.3.2.2, data_host: 10.103.2.2, roles: [archiver]}
          - {name: top2-s3, host: 10.3.2.3, data_host: 10.103.2.3, roles: [archiver]}
          - {name: top2-s4, host: 10.3.2.4, data_host: 10.103.2.4, roles: [archiver]}
          - {name: top2-s5, host: 10.3.2.5, data_host: 10.103.2.5, roles: [archiver]}
          - {name: top2-s6, host: 10.3.2.6, data_host: 10.103.2.6, roles: [archiver]}
          - {name: top2-s7, host: 10.3.2.7, data_host: 10.103.2.7, roles: [archiver]}
          - {name: top2-s8, host: 10.3.2.8, data_host: 10.103.2.8, roles: [archiver]}
          - {name: top2-s9, host: 10.3.2.9, data_host: 10.103.2.9, roles: [archiver]}
          - {name: top2-s10, host: 10.3.2.10, data_host: 10.103.2.10, roles: [archiver]}
      - name: top3
        servers:
          - {name: top3-s1, host: 10.3.3.1, data_host: 10.103.3.1, roles: [archiver]}
          - {name: top3-s2, host: 10.3.3.2, data_host: 10.103.3.2, roles: [archiver]}
          - {name: top3-s3, host: 10.3.3.3, data_host: 10.103.3.3, roles: [archiver]}
          - {name: top3-s4, host: 10.3.3.4, data_host: 10.103.3.4, roles: [archiver]}
          - {name: top3-s5, host: 10.3.3.5, data_host: 10.103.3.5, roles: [archiver]}
          - {name: top3-s6, host: 10.3.3.6, data_host: 10.103.3.6, roles: [archiver]}
          - {name: top3-s7, host: 10.3.3.7, data_host: 10.103.3.7, roles: [archiver]}
          - {name: top3-s8, host: 10.3.3.8, data_host: 10.103.3.8, roles: [archiver]}
          - {name: top3-s9, host: 10.3.3.9, data_host: 10.103.3.9, roles: [archiver]}
          - {name: top3-s10, host: 10.3.3.10, data_host: 10.103.3.10, roles: [archiver]}

modules:
  - name: m1
    frontends:
      - <<: &rates {reduced_bytes_per_s: 1.6e6, raw_bytes_per_s: 1.7e9}
        address: 10.102.0.1:7300
        slots: 0-49
        placement: {labels: {fabric: f1}}
      - <<: *rates
        address: 10.102.0.2:7300
        slots: 50-99
        placement: {labels: {fabric: f2}}
      - <<: *rates
        address: 10.102.0.3:7300
        slots: 100-149
        placement: {labels: {fabric: f3}}
  - name: m2
    frontends:
      - <<: *rates
        address: 10.102.0.4:7300
        slots: 150-199
        placement: {labels: {fabric: f4}}
      - <<: *rates
        address: 10.102.0.5:7300
        slots: 200-249
        placement: {labels: {fabric: f5}}
      - <<: *rates
        address: 10.102.0.6:7300
        slots: 250-299
        placement: {labels: {fabric: f6}}
  - name: m3
    frontends:
      - <<: *rates
        address: 10.102.0.7:7300
        slots: 300-349
        placement: {labels: {fabric: f7}}
      - <<: *rates
        address: 10.102.0.8:7300
        slots: 350-399
        placement: {labels: {fabric: f8}}
      - <<: *rates
        address: 10.102.0.9:7300
        slots: 400-449
        placement: {labels: {fabric: f9}}
  - name: m4
    frontends:
      - <<: *rates
        address: 10.102.0.10:7300
        slots: 450-499
        placement: {labels: {fabric: f10}}
      - <<: *rates
        address: 10.102.0.11:7300
        slots: 500-549
        placement: {labels: {fabric: f11}}
      - <<: *rates
        address: 10.102.0.12:7300
        slots: 550-599
        placement: {labels: {fabric: f12}}
