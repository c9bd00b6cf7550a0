# Bug 112: `node add` ignores a corrected address

Found by an independent tester of operations (a model). A repeated `node add` with another address printed "Added", and the sites kept dialling the first one.

The site map compared only the name and the site. It now refuses another address and names the remedies. An update would not have reached running mounts, which keep the first address that they learn.
A `wan_address` is updated, since only gateways use it. My first version refused that too, which broke `sim site add` after `site add`.
`TestRepeatedAdditionWithAnotherAddressIsRefused` shows it.
