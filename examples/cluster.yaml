# A small cluster that survives the loss of any one rack.
name: nerrin
ring_depth_s: 10
replica_count: 2
dump: {pretrigger_s: 5, duration_s: 100}

sites:
  - name: underground
    racks:
      - name: r1
        servers:
          - {name: r1-s1, host: 192.0.2.11, roles: [etcd, controller, api, storage]}
          - {name: r1-s2, host: 192.0.2.12, slot_capacity: 8}
      - name: r2
        servers:
          - {name: r2-s1, host: 192.0.2.21, roles: [etcd, controller, api, storage]}
          - {name: r2-s2, host: 192.0.2.22, slot_capacity: 8}
      - name: r3
        servers:
          - {name: r3-s1, host: 192.0.2.31, roles: [etcd, controller, storage]}
          - {name: r3-s2, host: 192.0.2.32, slot_capacity: 8}
  - name: surface
    racks:
      - name: top
        servers:
          - {name: top-s1, host: 192.0.2.41, roles: [archiver, api]}
          - {name: top-s2, host: 192.0.2.42, roles: [archiver]}

modules:
  - name: m1
    frontends:
      - {address: "192.0.2.101:7300", slots: 0-7, reduced_bytes_per_s: 15000, raw_bytes_per_s: 150000}
  - name: m2
    frontends:
      - {address: "192.0.2.102:7300", slots: 8-15, reduced_bytes_per_s: 15000, raw_bytes_per_s: 150000}

processes:
  - name: dqm
    command: [python3, -m, my_dqm]
    placement: {site: surface}
    replicas: 12
