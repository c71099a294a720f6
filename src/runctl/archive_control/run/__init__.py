"""Keeps the catalogue of archive files, and gives the archivers their tasks."""
