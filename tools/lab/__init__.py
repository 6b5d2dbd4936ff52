"""A Clos fabric of network namespaces that carries real TCP (docs/internals/lab.md)."""
