"""Record what clients of a Ceres mesh send and receive, and check it against each promise."""

import argparse
import asyncio
import math
import random
import resource
import signal
import sys
import tempfile
from pathlib import Path

from .checker import Checker, run_checks
from .closures import Drivers
from .crews import Crews
from .history import Entry, HistoryWriter, get_time, read_faults, read_history
from .mesh import Mesh
from .nat import NATTopology
from .nat_faults import NATFaultInjector
from .recorder import Recorder
from .schedule import DEFAULT_FAULTS, NAT_FAULTS, OTHER_FAULTS, run_faults
from .topology import Topology, summarize_backhauls

COUNTED_MESSAGES = ("PresencePoll", "SitePoll", "WitnessRequest")


def read_endpoints(path: Path) -> dict[str, str]:
    rows = [line.split() for line in path.read_text().splitlines() if line.strip()]
    if not rows or any(len(row) != 2 for row in rows):
        raise ValueError(f"{path}: expected one HOST:PORT and token per line")
    return dict(rows)


async def generate_load(crews: Crews, drivers: Drivers, options: argparse.Namespace) -> None:
    await asyncio.gather(crews.recorder.generate_load(options.rate), crews.generate_load(options.crew_rate), drivers.generate_load())


async def record_remote(options: argparse.Namespace) -> None:
    recorder = Recorder(read_endpoints(options.endpoints), HistoryWriter(options.history), options.seed)
    crews = Crews(recorder, options.seed)
    drivers = Drivers(crews, options.seed)
    await crews.publish_first_versions()
    await drivers.publish_map()
    if options.fault_free_duration > 0:
        await recorder.measure_executions(options.rate, options.fault_free_duration)
    print(f"faults may start now, at {get_time():.3f}", file=sys.stderr)
    load = asyncio.create_task(generate_load(crews, drivers, options))
    deadline = get_time() + options.duration
    while get_time() < deadline:
        await asyncio.sleep(1)
        recorder.tokens.update(read_endpoints(options.endpoints))
    load.cancel()
    print(f"reading back; {recorder.skipped_client_count} clients were skipped", file=sys.stderr)
    await recorder.read_back()
    await asyncio.gather(crews.read_final_sums(), drivers.plan_final_route())


async def record_local(options: argparse.Namespace, data_directory: Path) -> None:
    recorder = Recorder({}, HistoryWriter(options.output / "history.jsonl"), options.seed)
    crews = Crews(recorder, options.seed)
    topology = (NATTopology if options.nat else Topology)(options.nodes + options.attached, options.sites, options.site_labels, options.satellite)
    if isinstance(topology, NATTopology):
        topology.create_network()
    if options.backhaul:
        topology.create_backhauls(options.backhaul * 1e6)
    mesh = Mesh(options.binary.resolve(), topology, data_directory, options.output, recorder, options.attached)
    for node in random.Random(options.seed).sample(mesh.nodes, int(options.stable_share * options.nodes)):
        node.is_stable = True
    try:
        start = get_time()
        await mesh.create()
        print(f"{len(recorder.tokens)} nodes ready after {get_time() - start:.1f} s", file=sys.stderr)
        drivers = Drivers(crews, options.seed)
        await crews.publish_first_versions()
        await drivers.publish_map()
        await recorder.measure_executions(options.rate, options.fault_free_duration)
        load = asyncio.create_task(generate_load(crews, drivers, options))
        injector = NATFaultInjector(mesh, options.seed, options.partition_duration)
        await run_faults(injector, options.faults, options.duration, options.max_duration)
        load.cancel()
        counts = await recorder.count_sent_messages()
        print(f"the running nodes sent { {name: counts[name] for name in COUNTED_MESSAGES} }", file=sys.stderr)
        if options.stable_share:
            print(await mesh.summarize_placement(), file=sys.stderr)
        if options.backhaul:
            print(summarize_backhauls(), file=sys.stderr)
        print(f"reading back; {recorder.skipped_client_count} clients were skipped", file=sys.stderr)
        await asyncio.gather(recorder.read_back(), mesh.wait_until_ready("after all faults", mesh.nodes))
        await asyncio.gather(crews.read_final_sums(), drivers.plan_final_route())
        await injector.check_no_fork()
        await mesh.check_no_faulty_worker()
        await mesh.stop_nodes(mesh.nodes + mesh.attached_nodes)
    finally:
        mesh.kill_all()


def report_verdicts(entries: list[Entry]) -> int:
    """Print the verdicts and return the exit code, which is 1 after a violation or if no job was saved."""
    checker = Checker(entries)
    verdicts = run_checks(checker)
    print(checker.summarize(), *verdicts, sep="\n")
    return int(not checker.saved_jobs or any(verdict.violations for verdict in verdicts))


def parse_arguments() -> argparse.Namespace:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--duration", type=float, default=60, help="seconds of load with faults (default 60)")
    load.add_argument("--fault-free-duration", type=float, default=6, help="seconds of load before that (default 6)")
    load.add_argument("--rate", type=float, default=100, help="new clients a second (default 100)")
    load.add_argument("--crew-rate", type=float, default=3, help="new clients a second that send sheets or use published files (default 3)")
    load.add_argument("--seed", type=int, default=1)
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", parents=[load], help="start a mesh, inject faults, record and check")
    local.add_argument("--binary", type=Path, required=True, help="the ceres executable")
    local.add_argument("--output", type=Path, required=True, help="a new directory for the history and the logs")
    local.add_argument("--nodes", type=int, default=40, choices=range(5, 1001), metavar="5..1000")
    local.add_argument("--attached", type=int, default=0, help="further nodes, with --role attached (default 0)")
    local.add_argument("--sites", type=int, default=1, choices=range(1, 49), metavar="1..48", help="sites that are 50 ms apart (default 1)")
    local.add_argument("--site-labels", action="store_true", help="name the sites with --site, and let them share subnets")
    local.add_argument("--backhaul", type=float, default=0, metavar="MBIT", help="each site's shared Mbit/s to the others; needs unshare --net")
    local.add_argument("--satellite", action="store_true", help="put the last site 600 ms away from the others")
    local.add_argument("--nat", action="store_true", help="put all sites but the first behind a NAT, in network namespaces; needs root")
    local.add_argument("--stable-share", type=float, default=0, help="the share of the nodes that become stable after 5 to 10 s (default 0)")
    local.add_argument("--faults", nargs="+", choices=dict.fromkeys(DEFAULT_FAULTS + OTHER_FAULTS + NAT_FAULTS))
    local.add_argument("--max-duration", type=float, default=math.inf, help="seconds after which no further fault starts")
    local.add_argument("--partition-duration", type=float, default=14, help="seconds (default 14)")
    local.add_argument("--data-root", type=Path, default=Path("/dev/shm"), help="parent of the temporary data directories")
    record = commands.add_parser("record", parents=[load], help="load and record an existing mesh")
    record.add_argument("--endpoints", type=Path, required=True, help="a file with HOST:PORT TOKEN on each line")
    record.add_argument("--history", type=Path, required=True, help="a new file")
    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("history", type=Path)
    check.add_argument("--faults", type=Path, help="a JSON Lines file of external faults")
    options = parser.parse_args()
    if options.command == "local":
        options.faults = options.faults or list(NAT_FAULTS if options.nat else DEFAULT_FAULTS)
        if unsupported := set(options.faults) - set(NAT_FAULTS if options.nat else DEFAULT_FAULTS + OTHER_FAULTS):
            parser.error(f"the faults {sorted(unsupported)} do not work {'with' if options.nat else 'without'} --nat")
    return options


def main() -> int:
    options = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if options.command == "record":
        asyncio.run(record_remote(options))
        return 0
    if options.command == "check":
        return report_verdicts(read_history(options.history) + (read_faults(options.faults) if options.faults else []))
    options.output.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="ceres-audit-", dir=options.data_root) as data_directory:
        asyncio.run(record_local(options, Path(data_directory)))
    return report_verdicts(read_history(options.output / "history.jsonl"))


if __name__ == "__main__":
    sys.exit(main())
