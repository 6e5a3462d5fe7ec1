# Refusing a model that is already stored

**A gateway checks each model that an earlier release stored, and notes a refusal in the roster. The model then gets a 503 everywhere, and the cluster stays up.**
Only the gateway that was given the files can see an adapter beside them ([W3013](bugs/w3013-a-stored-adapter-was-served-as-its-base.md)), so the others must be told.

| option | why it lost |
|---|---|
| That gateway refuses to upgrade | Our first attempt. It took every model down for the sake of one, and other gateways had their own copies. It knew an old folder by a mark that 0.7 had already changed, and it missed Hub ids, whose adapters were never downloaded. |
| Check at every start | An adapter that someone later trains into a served folder would take the model down at the next reboot. So a record that has passed is marked `is_vetted`, as is every new one. |
| Compare the adapter's date with the spec's | A copy or a restore changes dates, and the mistake would then be a wrong answer. |
| Remove the pool | Clients would get a 404 with no reason, `relay model replace` would have no name to replace, and an old disk could remove a successor. |
| Put the refusal in a new revision of the spec | A front that has loaded the model never opens it again. |

The note names the model's lineage and the part of its spec's id that stands for its tokens. So it holds through `relay config set`, and ends with a replacement. Giving the same files again takes it back.

A gateway that starts waits for every other, so it hears of a refusal before it serves. If that gateway is gone for good, the others ask the Hub ([W3290](bugs/w3290-a-lost-gateway-left-an-adapters-base-in-service.md)). Of a folder they [can never know](limits.md#an-adapter-that-no-machine-can-see). Withholding every old model until it has spoken would take sound clusters down after the loss of one machine.
