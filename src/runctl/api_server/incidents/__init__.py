"""Joins the histories of writers and agents into incidents, for `runctl explain`."""
