"""The configuration file: schema, validation and conversion to a ClusterSpec."""
