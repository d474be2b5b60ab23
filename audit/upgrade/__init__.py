"""Upgrades real meshes of each release, and checks that their data opens whole."""
