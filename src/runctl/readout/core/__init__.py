"""The writer's decisions. Nothing in this package does I/O, reads a clock or calls back: see `writer.WriterCore`."""
