package io.waveline.fabric.forwarding;

/**
 * The compiled routes of a view.
 *
 * @param tables the complete table of every switch
 * @param flatTables a faster copy of the common cases in {@code tables}
 * @param latestFirstRouteMs the time from which every entry that is not marked as changed holds
 * @param lagMembers by index of the topology's bundles
 */
public record Forwarding(
    DestinationClasses classes,
    DeviceTable[] tables,
    FlatTables flatTables,
    boolean hasCrc32Switch,
    long latestFirstRouteMs,
    MemberSet[] lagMembers) {}
