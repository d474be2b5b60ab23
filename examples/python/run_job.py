"""Runs one job with the package in python/, and writes its output to stdout."""

import argparse
import sys
from pathlib import Path

from ceres_client import CeresError, Client, Submission


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("program", type=Path, help="a WebAssembly file, or the name of a built-in program")
    parser.add_argument("input_file", type=Path)
    parser.add_argument("job_id")
    arguments = parser.parse_args()
    try:
        with Client.from_data_directory(arguments.data_directory) as client:
            path: Path = arguments.program
            program = path.read_bytes() if path.is_file() else client.install_builtin_program(str(path))
            job = client.run_job(Submission(program, arguments.input_file.read_bytes(), arguments.job_id))
            sys.stdout.buffer.write(client.read_output(job))
    except (CeresError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
