"""Run and dump transactions, shared by the API and the controller."""
