"""Commands for the synthetic front-end and the audit."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from runctl.api.errors import BadInputError, NotFoundError
from runctl.cli.options import ConfigFileOption, check_output_file
from runctl.cli.output import format_fields, print_notice, print_result
from runctl.cli.sim import DirectoryOption
from runctl.model.formatting import format_bytes, format_count
from runctl.model.identifiers import NodeKind

if TYPE_CHECKING:
    from runctl.sim.audit.report import AuditReport

CredentialsOption = Annotated[
    Path, typer.Option("--credentials", metavar="DIR", exists=True, file_okay=False, help="The credentials directory.")
]


def start_frontend(
    file: ConfigFileOption,
    credentials_directory: CredentialsOption,
    directory: Annotated[Path, typer.Option(metavar="DIR", help="For this machine's clock and ledgers.")],
    address: Annotated[str, typer.Option(metavar="HOST:PORT", help="A front-end address of the configuration.")],
) -> None:
    """Run one synthetic front-end in the foreground, for a cluster that was set up without `sim up`."""
    from runctl.sim.frontend.server import run_frontend
    from runctl.sim.frontend.settings import build_frontend_plans, write_plans
    from runctl.sim.validation import read_document, validate_document

    plans = {str(plan.address): plan for plan in build_frontend_plans(*validate_document(read_document(file)))}
    if address not in plans:
        raise NotFoundError.from_name("front-end address", address, plans)
    [frontend_directory] = write_plans([plans[address]], directory).values()
    print_notice(
        f"Starting {format_count(len(plans[address].streams), 'stream')} at {address}; "
        f"the ledger is in {frontend_directory}."
    )
    run_frontend(frontend_directory, credentials_directory)


def audit_simulated_cluster(directory: DirectoryOption) -> None:
    """Compare every stored byte with the front-ends' own ledgers. The exit code is 1 if a promise is broken."""
    from runctl.sim.audit.cluster import audit_cluster
    from runctl.sim.cluster import SimulatedCluster

    _print_report(audit_cluster(SimulatedCluster.attach(directory)))


def write_digest(
    file: ConfigFileOption,
    output: Annotated[Path, typer.Option(metavar="FILE", help="The digest to write; it must not exist.")],
    directories: Annotated[
        list[Path],
        typer.Argument(
            exists=True, file_okay=False, help="The directories of this machine's agents, disks and front-ends."
        ),
    ],
) -> None:
    """Audit step 1 on separate machines: summarize this machine's data and ledgers in one small file."""
    from runctl.node.files import write_file_atomically
    from runctl.sim.audit.digest import digest_nodes, find_node_directories
    from runctl.sim.audit.traces import read_traces
    from runctl.sim.frontend.ledger import read_ledgers
    from runctl.sim.frontend.settings import build_frontend_plans
    from runctl.sim.validation import read_document, validate_document

    check_output_file(output)
    plans = build_frontend_plans(*validate_document(read_document(file)))
    kinds = (NodeKind.STORAGE, NodeKind.ARCHIVER)
    node_directories = [path for kind in kinds for path in find_node_directories(directories, kind)]
    traces = [trace for directory in directories for trace in read_traces(directory)]
    digest = digest_nodes(node_directories, [traffic for plan in plans for traffic in plan.streams])
    digest.traces = traces
    digest.ledgers = [ledger for directory in directories for ledger in read_ledgers(directory)]
    write_file_atomically(output, msgspec.msgpack.encode(digest))
    summary = {"output": output, "nodes": [node.node for node in digest.nodes], "ledger_count": len(digest.ledgers)}
    print_result(summary, format_fields(summary))


def audit_digests(
    file: ConfigFileOption,
    credentials_directory: CredentialsOption,
    digest_paths: Annotated[list[Path], typer.Argument(metavar="DIGEST...", exists=True, dir_okay=False)],
) -> None:
    """Audit step 2 on separate machines: check all digests against the logs in etcd."""
    from runctl.config import load_config_file
    from runctl.sim.audit.collection import audit_machine_digests
    from runctl.sim.audit.digest import MachineDigest

    digests = []
    for path in digest_paths:
        try:
            digests.append(msgspec.msgpack.decode(path.read_bytes(), type=MachineDigest))
        except msgspec.DecodeError as error:
            raise BadInputError(f"{path} is not the output of `runctl sim audit-digest`: {error}") from error
    nodes = [node.node for digest in digests for node in digest.nodes]
    if repeated := sorted({node for node in nodes if nodes.count(node) > 1}):
        raise BadInputError(f"several digests describe {', '.join(repeated)}; pass only the latest of each machine")
    _print_report(audit_machine_digests(load_config_file(file), credentials_directory, digests))


def _print_report(report: "AuditReport") -> None:
    value = {name: str(item) if name.endswith("_ticks") else item for name, item in msgspec.to_builtins(report).items()}
    value["lost_ticks_by_reason"] = {reason: str(count) for reason, count in report.lost_ticks_by_reason.items()}
    violations = format_count(sum(report.violation_counts.values()), "violation")
    fields = {
        "Audit": "passed" if report.ok else f"FAILED with {violations}",
        "Compared": f"{format_bytes(report.compared_bytes)} in all copies of {format_count(report.log_count, 'log')}",
        "Verified ticks": report.verified_ticks,
        "Pending ticks": report.pending_ticks,
        "Lost ticks": report.lost_ticks,
        **{f"  {reason}": count for reason, count in report.lost_ticks_by_reason.items()},
    }
    print_result(value, "\n".join([format_fields(fields), *map(str, report.violations)]))
    if not report.ok:
        raise typer.Exit(1)
