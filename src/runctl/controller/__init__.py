"""The processes of the controllers: elections, terms, and the composition of each term's reconcilers."""
