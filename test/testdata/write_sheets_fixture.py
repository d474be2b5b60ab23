#!/usr/bin/env python3
"""Usage: write_sheets_fixture.py RELEASED_BINARY ARCHIVE [SEED]

Sends random sheets and decisions to one node of a release, and archives its data directory with the sums that it reports.
"""

import json
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile
import time
from typing import Any

binary, archive = sys.argv[1:3]
random.seed(sys.argv[3] if len(sys.argv) > 3 else "0")
scratch = pathlib.Path(tempfile.mkdtemp())
root = scratch / "root"
data_directory = root / "node"


def run_ceres(*arguments: object) -> dict[str, Any]:
    result = subprocess.run([binary, *map(str, arguments), "--json", "--data-dir", data_directory], capture_output=True, text=True)
    return dict(json.loads(result.stdout.splitlines()[0]))


def write_sheet(contents: list[str]) -> pathlib.Path:
    site = random.choice(["Camp 1", "Camp 1", "Camp1", "Camp 2", "Camp 3", "Camp 4"])
    rows = "".join(f"{site},{item},{random.randint(1, 6)},kg\n" for item in ["Rice", "Beans", "Soap"][: random.randint(1, 3)])
    content = random.choice(["site,item,quantity,unit\n" + rows] * 9 + ["photo " + rows] + random.sample(contents, min(2, len(contents))))
    contents.append(content)
    path = scratch / random.choice(["stock.csv", "stock (1).csv", "morning.csv", "evening.csv", f"sheet-{len(contents)}.csv"])
    path.write_text(content)
    return path


def play_day(day: str, contents: list[str]) -> None:
    for _ in range(24):
        sheets = run_ceres("sum", day)["sheets"]
        job_id, choice = random.choice(sheets)["id"] if sheets else None, random.randrange(12) if sheets else 0
        if choice < 5:
            flags = random.choice([[], [], ["--separate"], ["--add"], ["--add", "--again"]])
            run_ceres("submit", "tally", write_sheet(contents), "--day", day, "--confirm-day", *flags)
        elif choice < 8:
            run_ceres("correct", job_id, write_sheet(contents), *random.choice([[], ["--other-sites"]]))
        elif choice < 10:
            run_ceres(random.choice(["confirm", "withdraw", "undo"]), job_id)
        else:
            path = write_sheet(contents)
            own_id = random.choice([f"tally/{day}/", f"own/{day}/"]) + path.name
            run_ceres("run", "tally", path, "--id", own_id)
            if choice == 10:
                run_ceres("run", "tally", write_sheet(contents), "--id", own_id + "/revision-2")
            if random.random() < 0.8:
                run_ceres("assign", random.choice([day, day, "2026-12-01", "none"]), own_id)


def start_node() -> subprocess.Popen[bytes]:
    flags = ["--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--no-discovery", "--workers=1", f"--compile-cache-dir={scratch / 'cache'}"]
    process = subprocess.Popen([binary, "node", "--data-dir", data_directory, *flags], stderr=subprocess.DEVNULL)
    while not run_ceres("status").get("ready"):
        time.sleep(0.1)
    return process


subprocess.run([binary, "init", "--data-dir", data_directory], capture_output=True, check=True)
node = start_node()
for _ in range(2):  # Each restart adds a view, whose hash the tests check.
    node.kill()
    node.wait()
    node = start_node()
try:
    status = run_ceres("status")
    days = ["2026-12-01", "2026-12-02", "2026-12-03", time.strftime("%Y-%m-%d")]
    sent_contents: list[str] = []
    for played_day in days:
        play_day(played_day, sent_contents)
    scopes = days + [f"--prefix=own/{day}/" for day in days]
    manifest = {"DeviceIDs": [status["device_id"]], "Sums": {scope: run_ceres("sum", scope) for scope in scopes}}
finally:
    node.terminate()
    node.wait()
data_directory.rename(root / status["device_id"])
for blob_directory in root.glob("*/replica/blobs"):
    shutil.rmtree(blob_directory)  # It holds only the programs.
(root / "manifest.json").write_text(json.dumps(manifest))
shutil.make_archive(archive.removesuffix(".zip"), "zip", root)
shutil.rmtree(scratch)
