"""Turns what the controllers observe into conditions, alarms and live time."""
