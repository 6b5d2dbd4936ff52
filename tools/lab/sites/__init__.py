"""Runs the black-box checker against three sites of network namespaces, with random failures."""
