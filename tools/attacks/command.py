"""`python -m tools attack`: what one tenant's worst requests do to another's streams."""

from typing import Annotated

from typer import Argument, Exit, Option

from relay.errors import UserError

COLUMNS = "attack                exact  tokens/s  gap s  first s  gateway MB  stage +MB  p99 lag ms"


def attack(
    names: Annotated[list[str] | None, Argument(help="The attacks to run.", show_default="all")] = None,
    profile: Annotated[str, Option(help="Delays and costs: a name, or a TOML file.")] = "harbourline",
    seconds: Annotated[float, Option(min=1, max=600, help="How long each attack lasts.")] = 20,
    seed: Annotated[int, Option(help="The seed of the other tenant's prompts.")] = 0,
    parallel: Annotated[int, Option(min=1, help="Clusters side by side. Each needs eight cores.")] = 1,
) -> None:
    """Attack fresh local clusters, and time another tenant's streams meanwhile.

    Exits 1 unless all are exact, with no gap above 1 s, first tokens within 2 s, a gateway under 600 MB
    and no stage replaced.
    """
    import multiprocessing
    from concurrent.futures import ProcessPoolExecutor
    from functools import partial

    from relay.testbed.traffic.oracle import prepared_oracle
    from tools.attacks.catalogue import ATTACKS
    from tools.attacks.trial import run_trial, victim_requests

    if unknown := set(names or ()) - ATTACKS.keys():
        raise UserError(f"there is no attack named {unknown.pop()}; choose from {', '.join(ATTACKS)}")
    requests = victim_requests(seconds, seed)
    oracle = prepared_oracle(None, requests)
    expected = {request.id: oracle.expected(request).token_ids for request in requests}
    trial = partial(run_trial, profile=profile, requests=requests, expected=expected)
    all_held = True
    print(COLUMNS, " the attacker got")
    with ProcessPoolExecutor(parallel, multiprocessing.get_context("spawn")) as pool:
        for seen in pool.map(trial, names or ATTACKS):
            all_held &= seen.held
            got = " ".join(f"{status}:{count}" for status, count in seen.attacker_got.items())
            print(
                f"{seen.attack:20}{seen.exact:4}/{seen.requests:<3}{seen.tokens_per_s:9.1f}{seen.gap_s:7.2f}"
                f"{seen.first_token_s:9.2f}{seen.gateway_mb:12}{seen.stage_growth_mb:11}"
                f"{seen.loop_lag_ms:12g}  {got}"
                f"{'' if seen.stages_kept else '  a stage was replaced'}{'' if seen.held else '  FAILED'}",
                flush=True,
            )
    if not all_held:
        raise Exit(1)
