"""A black-box audit of Ceres that uses only the documented CLI and HTTP API."""
