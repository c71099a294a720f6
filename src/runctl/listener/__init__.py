"""A declared process that forwards SNEWS 2.0 and GCN notices from Kafka. It needs the extra `runctl[alerts]`."""
