"""Checks a recording of `lattice bench` against Lattice's promises. See checker/README.md.

Written from the docs and .proto files alone. Keep it so: never port the servers' code into it.
"""
