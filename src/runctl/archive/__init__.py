"""Verification and HDF5 output, for the archiver and for export."""
