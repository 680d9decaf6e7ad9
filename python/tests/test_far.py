"""What a script takes from this process, where some of a job's options are far."""

import os
from pathlib import Path
from typing import Any

import pytest

import tutti
from tutti._site import Site


def test_each_option_is_placed_by_itself(client: tutti.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    sent, call = {}, Site.call

    def overhear(site: Site, scheduler: Any, method: str, request: Any, *rest: Any) -> Any:
        sent[method] = request
        return call(site, scheduler, method, request, *rest)

    monkeypatch.setattr(Site, "call", overhear)
    monkeypatch.setenv("TOKEN", "secret")
    others = [{"cluster": "coast/petrel", "nodes": 1}, {"cluster": "birch", "nodes": 1, "script": {"text": "own"}}]
    with pytest.raises(tutti.Refused, match="coast"):  # The site has no partner.
        client.submit(tutti.Piece("ash", 1, "true", more={"or": others}, more_script={"stage_out": ["out"]}), limit=60)
    spec = sent["Submit"]["spec"]
    (piece,) = spec["pieces"]
    far, own = (option["script"] for option in piece["or"])
    for near in piece["script"], own:
        assert (near["dir"], near["gid"]) == (str(Path.cwd()), os.getegid())
        assert "TOKEN=secret" in near["env"]
    assert far == {"text": "true", "stageOut": ["out"]}
    assert (spec["stageDir"], spec["stageHome"]["umask"]) == (str(Path.cwd()), own["umask"])
