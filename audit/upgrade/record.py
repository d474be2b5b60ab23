"""The releases, and the record of what a mesh of one has told its users."""

from dataclasses import dataclass, field

from ..replies import JSONObject


@dataclass(frozen=True)
class Release:
    commit: str
    has_sheets: bool = True
    # `undo`, `replace`, `sites`, `--add`, `--confirm-day` and published names arrived together.
    has_decisions: bool = True
    has_standby_copies: bool = False


RELEASES = {
    release.commit: release
    for release in [
        Release("2bec1dc", has_sheets=False, has_decisions=False),
        Release("53b4c6b", has_decisions=False),
        Release("43c938f"),
        Release("83571f4", has_standby_copies=True),
    ]
}
# The rules of a sum changed until this release, so its sums are the expected ones for the sheets of earlier releases too.
REFERENCE_RELEASE = "83571f4"


@dataclass
class Record:
    """Its JSON form is part of each fixture."""

    release: str
    today: str
    # By the name of the data directory.
    device_ids: dict[str, str] = field(default_factory=dict)
    # By job ID: the job as the release returned it, without its embedded output.
    committed_jobs: dict[str, JSONObject] = field(default_factory=dict)
    # By job ID: the SHA-256 of the output that a saved or queued job must get.
    unfinished_jobs: dict[str, str] = field(default_factory=dict)
    # By the argument of `ceres sum`: what the release printed.
    sums: dict[str, JSONObject] = field(default_factory=dict)
    # By sheet ID: the name, content and flags with which `ceres submit` first sent it.
    sent_files: dict[str, JSONObject] = field(default_factory=dict)
    # By site: today's kilograms of rice once all saved and queued sheets count.
    today_totals: dict[str, int] = field(default_factory=dict)
    # By site: the ID that the release printed for the sheet that counts today.
    today_sheet_ids: dict[str, str] = field(default_factory=dict)
    # By published name: the SHA-256 of its content, or None if it was unpublished.
    names: dict[str, str | None] = field(default_factory=dict)
