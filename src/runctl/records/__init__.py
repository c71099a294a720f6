"""Trigger records: their assembly from saved data, their numbers, and the file format of their exports."""
