"""The synthetic front-end: a stand-in for the detector hardware, with its own ledger."""
