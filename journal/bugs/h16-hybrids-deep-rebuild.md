# H16: After lost windows, a hybrid's stages ran thousands of rows outside every budget

State: mended. Those rows are now sent round the ring, and paced as a prompt's are.

## How it showed

In the simulator, with 32 streams of 300 tokens whose drafts were right 97% of the time, a quarter of a second of lost messages made the first stage
rerun 20,568 rows, and two others 10,380 each. No budget counted them, every other stream waited for the steps that hid them, and stages ran them one after another.

## Cause

A rebuild starts at the last row that was sent as committed. A recurrent state has by then followed the accepted drafts past that row, and cannot go back.
So the stage ran everything since its last snapshot again, up to 480 rows a stream, within the step of the rebuild's first window.

## Fix

The first stage asks its layers from where rows would in truth be run (`Layers.resumable`), and sends them from there. Each stage computes those that its
state needs, though their pages are sealed, and recalls the rest. A later stage that needs earlier rows still reports a gap, and is sent them too.

## Test

`test_a_rebuild_behind_accepted_drafts_hides_no_row_from_the_budget`, in `tests/simulator/test_hybrid.py`: no stage reruns a row unseen.
`test_a_lost_stage_is_not_computed_again` then saw such rows for the first time, at the stages before a restarted one. Those had run ahead while it loaded its pages, and had to go back
to their snapshots. Allowing for them made the test looser, so it is again as it was, and they are no longer run: a hybrid's stream that resumes from a snapshot first has every stage load its
pages. In that test the last stream's rows then leave 3.5 s sooner.

## Cost

A hybrid's stream that resumes over a page past its snapshot waits one more trip, and up to 0.1 s, even if no stage has anything to load, as on a twin.

The rows of a rebuild now cross the links, and a stage that had missed the windows may compute them too. The reruns of drafts when the log is full remain. They are
bounded by the trees, and count in the measured cost of a row.
