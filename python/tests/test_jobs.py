"""What a program does on a healthy site."""

import json
import os
import stat
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import SITE_FILE, Site

import tutti
from tutti import Piece

PATIENCE = 120


def test_a_workflow_runs_here_with_this_environment(client: tutti.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("INHERITED", "kept")
    pieces = (
        Piece("ash", 2, "echo $INHERITED $CASE; pwd", env={"CASE": 7}),
        Piece("birch", 1, "echo [$INHERITED]", inherit_env=False),
    )
    job = client.wait(client.submit(*pieces, limit=timedelta(minutes=1), name="première"), timeout=PATIENCE)
    assert (job.ok, job.name) == (True, "première")
    assert client.output(job, 0) == f"kept 7\n{Path.cwd()}\n"
    assert client.output(job, 1) == "[]\n"


def test_a_job_gets_nothing_of_the_job_that_submits_it(client: tutti.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("SLURM_JOB_ID", "SLURM_NTASKS", "SLURM_MEM_PER_NODE", "SLURM_NTASKS_HET_GROUP_1", "CASE", "SLURM_OWN"):
        monkeypatch.setenv(name, "8")
    script = "echo [$SLURM_NTASKS$SLURM_MEM_PER_NODE$SLURM_NTASKS_HET_GROUP_1] $CASE $SLURM_OWN $SLURM_CPUS_PER_GPU"
    job = client.submit(Piece("ash", 1, script, env={"CASE": 7, "SLURM_CPUS_PER_GPU": 2}), limit=60)
    assert client.output(client.wait(job, timeout=PATIENCE)) == "[] 7 8 2\n"


def test_a_variable_that_is_not_text_is_left_out(client: tutti.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LATIN", os.fsdecode(b"caf\xe9"))
    with pytest.warns(UserWarning, match="LATIN.*not UTF-8"):
        job = client.submit(Piece("ash", 1, r"printf '[%s]\r\n' $LATIN"), limit=60)
    assert client.output(client.wait(job, timeout=PATIENCE)) == "[]\r\n"


def test_an_admins_variables_reach_no_other_user(client: tutti.Client) -> None:
    job = client.cancel(client.submit(Piece("ash", 1, "true", env={"CASE": 7}), limit=60, user="bob", held=True))
    assert client.call("Get", job)["job"]["spec"]["pieces"][0]["script"]["env"] == ["CASE=7"]


def test_a_script_has_this_umask(client: tutti.Client) -> None:
    usual = os.umask(0o077)
    try:
        job = client.submit(Piece("ash", 1, "touch secret"), limit=60)
    finally:
        os.umask(usual)
    assert client.wait(job, timeout=PATIENCE).ok
    assert stat.S_IMODE(Path("secret").stat().st_mode) == 0o600


def test_output_is_named_as_by_the_command(client: tutti.Client) -> None:
    array = client.submit(Piece("ash", 1, "echo $TUTTI_ARRAY_INDEX", output="o-%a"), limit=60, array="0-2")
    job = client.submit(Piece("ash", 1, "echo a", output="o-%j"), Piece("birch", 1, "echo b", output="o-10%noise"), limit=60)
    assert all(job.ok for job in client.as_completed([array, job], timeout=PATIENCE))
    written = {path.name: path.read_text().strip() for path in Path().glob("o-*")}
    assert written == {"o-0": "0", "o-1": "1", "o-2": "2", f"o-{job.id}": "a", "o-10%noise": "b"}


def test_a_forked_process_takes_no_answer_of_its_parents(client: tutti.Client) -> None:
    def sockets() -> set[str]:
        links = (os.path.realpath(path) for path in Path("/proc/self/fd").iterdir())
        return {link.partition("socket:")[2] for link in links if "socket:" in link}

    others = sockets()
    job = client.cancel(client.submit(Piece("ash"), limit=60, held=True))
    parents = sockets() - others
    assert parents
    if (child := os.fork()) == 0:
        code = 1
        try:
            code = 2 if parents & sockets() else 0 if client.get(job).id == job.id else 3
        finally:
            os._exit(code)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 0
    assert client.get(job).id == job.id


def test_jobs_come_as_they_finish(client: tutti.Client) -> None:
    held = client.submit(Piece("ash", 1, "true"), limit=60, held=True)
    array = client.submit(Piece("birch", 1, "exit $TUTTI_ARRAY_INDEX"), limit=60, array="0-2")
    finished = client.as_completed([held, array.id, array], timeout=PATIENCE)
    first = next(finished)
    assert (first.id, first.state, first.exit_code) == (array.id, "failed", 2)
    with pytest.raises(tutti.Unavailable):
        client.wait(held, timeout=0.2)
    client.cancel(held)
    assert [(job.id, job.state) for job in finished] == [(held.id, "cancelled")]


def test_a_job_has_one_retry(client: tutti.Client) -> None:
    failed = client.wait(client.submit(Piece("ash", 1, "test -e mended"), limit=60), timeout=PATIENCE)
    Path("mended").touch()
    again = client.retry(failed)
    assert client.retry(failed).id == again.id != failed.id
    assert client.wait(client.submit(Piece("birch", 1, "true"), limit=60, after_ok=[again]), timeout=PATIENCE).ok


def test_a_key_makes_one_job_on_the_whole_site(client: tutti.Client) -> None:
    first = client.submit(Piece("ash", 1, "true"), limit=60, key="once")
    assert client.submit(Piece("ash", 1, "true"), limit=60, key="once").id == first.id
    with pytest.raises(tutti.Refused, match=str(first.id)):
        client.submit(Piece("birch", 1, "true"), limit=60, key="once")


def test_a_key_that_was_refused_can_be_used_later(client: tutti.Client) -> None:
    first = client.submit(Piece("ash"), limit=60, user="ann", held=True)
    for _ in range(2):
        with pytest.raises(tutti.Refused) as refused:
            client.submit(Piece("ash"), limit=60, user="ann", key="second")
        assert refused.value.code == "failed_precondition"
        assert "max_jobs" in str(refused.value)
    client.cancel(first)
    client.cancel(client.submit(Piece("ash"), limit=60, user="ann", key="second"))


def test_bad_input_is_refused(client: tutti.Client) -> None:
    with pytest.raises(tutti.Refused, match="ash"):
        client.submit(Piece("asj"), limit=60)
    with pytest.raises(tutti.Refused, match="acount"):
        client.submit(Piece("ash"), limit=60, acount="climate")
    for absent in (999_999_999_001, 1_999):
        with pytest.raises(tutti.Refused) as refused:
            client.wait(absent)
        assert refused.value.code == "not_found"
    for cursor in ("old-1", "...."):
        with pytest.raises(tutti.Refused, match="before a restore"):
            list(client.events(since=cursor))


def test_the_command_takes_its_cursors(site: Site, client: tutti.Client) -> None:
    coming = client.events(since="now")
    job = client.wait(client.submit(Piece("ash", 1, "true"), Piece("birch", 1, "true"), limit=60), timeout=PATIENCE)
    events = [event for event in coming if event.id == job.id]
    assert (events[0].event, events[-1].event) == ("submitted", "completed")
    lines = [
        line
        for line in map(json.loads, site.run("events", "--json", "--since", events[0].cursor).splitlines())
        if line["id"] == job.id
    ]
    assert [line["event"] for line in lines] == [event.event for event in events[1:]]
    assert [event.event for event in client.events(since=lines[-2]["cursor"]) if event.id == job.id] == ["completed"]


def test_another_sites_credential_is_refused(site: Site, tmp_path: Path) -> None:
    (tmp_path / "site.toml").write_text(SITE_FILE)
    other = Site(tmp_path / "other")
    other.run("init", "--site", tmp_path / "site.toml")
    header, marker = site.credential.read_text().partition("-----BEGIN")[:2]
    other.credential.write_text(header + marker + other.credential.read_text().partition(marker)[2])
    with tutti.Client(other.credential) as stranger, pytest.raises(tutti.Refused, match="not valid"):
        stranger.get(1000)


def test_a_key_or_an_id_that_would_be_misread_is_refused(client: tutti.Client) -> None:
    with pytest.raises(TypeError, match="'0'"):
        client.submit(Piece("ash", 1, "true"), limit=60, key=0)  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="17001_4"):
        client.cancel("17001_4")  # type: ignore[arg-type]
