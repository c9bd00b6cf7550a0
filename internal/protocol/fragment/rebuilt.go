package fragment

// RebuiltXattr marks a directory that a repair has rebuilt from a path pin, which lacks the later changes of its extended
// attributes. A restore takes those from the snapshot, and removes the mark.
const RebuiltXattr = "user.roamfs.rebuilt"
