# Two UDP streams, a trigger process that finds their pulses, and 30 ms of raw data around each one.
# run.sh replaces EXAMPLES with the path of the examples.
name: triggered-readout
ring_depth_s: 10

sites:
  - name: underground
    racks:
      - name: r1
        servers:
          - {name: r1-s1, host: 192.0.2.11, slot_capacity: 2, roles: [etcd, controller, api, storage]}
          - {name: r1-s2, host: 192.0.2.12}
      - name: r2
        servers:
          - {name: r2-s1, host: 192.0.2.21, slot_capacity: 2, roles: [etcd, controller, api, storage]}
      - name: r3
        servers:
          - {name: r3-s1, host: 192.0.2.31, slot_capacity: 2, roles: [etcd, controller, storage]}
  - name: surface
    racks:
      - name: top
        servers:
          - {name: top-s1, host: 192.0.2.41, roles: [archiver]}
          - {name: top-s2, host: 192.0.2.42, roles: [archiver]}

modules:
  - name: m1
    frontends:
      - address: 192.0.2.12:7300
        server: r1-s2
        slots: 0-1
        streams: [raw]
        raw_bytes_per_s: 1e6
        udp:
          - port: 4000
            latency_s: 0.5
            # `wibeth`, slowed from one frame each 33 microseconds to one each 10 ms.
            format:
              frame_bytes: 7200
              frame_ticks: 625000
              fields: {timestamp: {offset: 8}, stream: {offset: 0, shift: 26, bits: 8}}
            sources:
              - {slot: 0, header: {stream: 0}}
              - {slot: 1, header: {stream: 1}}

trigger_types:
  - {name: pulse, before_s: 0.01, after_s: 0.02}

processes:
  - name: wib
    command: [python3, "EXAMPLES/send_wibeth.py", --streams=2, --frame-ticks=625000, --pulse-period=20]
    placement: {server: r1-s2}
  - name: pulse-trigger
    command: [python3, "EXAMPLES/triggered_readout/trigger.py"]
    api_role: operator
